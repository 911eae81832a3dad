/**
 * An encoding gives each value an integer code, so that two codes of a column are equal exactly if
 * the values are. This package describes a finished encoding; the subpackages build one.
 *
 * <p>Used on the driver and on workers.
 */
package dev.keymine.engine.encoding;
