/**
 * What all formats share: path resolution under a data root, globs, checksums and column names.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.file;
