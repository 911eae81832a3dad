/**
 * {@code bin/kernel-benchmark}: records the input of the kernel in a job, and replays it under JMH.
 * No release contains it.
 */
package dev.keymine.benchmark;
