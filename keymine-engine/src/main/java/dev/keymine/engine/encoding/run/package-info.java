/**
 * Plans and directs an encoding run: which copy of each shard is used, which columns are reused,
 * and who owns each dictionary partition.
 *
 * <p>{@code EncodingDriver} runs on a job's driver, and takes an {@code EncodingInventory} there.
 * The rest runs on the run's controller.
 */
package dev.keymine.engine.encoding.run;
