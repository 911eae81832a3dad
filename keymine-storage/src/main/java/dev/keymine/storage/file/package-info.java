/**
 * Files under a data root: path resolution, globs and checksums.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.file;
