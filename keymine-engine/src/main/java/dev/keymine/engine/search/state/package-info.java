/** The driver's state: column classes, cover, proven items and the sample's evidence. */
package dev.keymine.engine.search.state;
