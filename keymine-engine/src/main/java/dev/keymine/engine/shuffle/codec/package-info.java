/**
 * The lossless compression of a page of records. Each page is self-contained.
 *
 * <p>Holders plan and compress, and reducers decompress.
 */
package dev.keymine.engine.shuffle.codec;
