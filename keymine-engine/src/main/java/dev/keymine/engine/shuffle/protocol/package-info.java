/**
 * The messages of a shuffle, its shuffle keys, and the layout of its records.
 *
 * <p>Used on the driver and on workers.
 */
package dev.keymine.engine.shuffle.protocol;
