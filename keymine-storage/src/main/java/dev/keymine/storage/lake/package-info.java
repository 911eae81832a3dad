/**
 * What Delta and Iceberg tables share: deleted rows, the filter on partitions, and the paths in
 * their metadata. Runs on workers.
 */
package dev.keymine.storage.lake;
