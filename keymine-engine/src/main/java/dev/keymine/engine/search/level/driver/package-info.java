/** The driver's search of the low levels, from an explicit list of their candidates. */
package dev.keymine.engine.search.level.driver;
