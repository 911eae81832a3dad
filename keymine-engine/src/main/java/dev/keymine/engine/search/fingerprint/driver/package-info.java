/**
 * The driver's checks of single items by narrow shuffles, which finish a search with few
 * candidates.
 */
package dev.keymine.engine.search.fingerprint.driver;
