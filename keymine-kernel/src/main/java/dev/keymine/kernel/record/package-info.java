/** The rows of a shuffle as the kernels read them: their bits, their keys and their digests. */
package dev.keymine.kernel.record;
