/** Lists the files of a Delta Lake table, through Delta Kernel. Runs on workers. */
package dev.keymine.storage.delta;
