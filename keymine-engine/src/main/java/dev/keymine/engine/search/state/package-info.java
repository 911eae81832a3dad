/**
 * What the driver knows: the column classes, the cover, the proven items and the sample's evidence.
 */
package dev.keymine.engine.search.state;
