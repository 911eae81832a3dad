/**
 * Assembles the engine: {@link dev.keymine.engine.WorkerEngine} registers all operators of one
 * worker, and {@link dev.keymine.engine.LocalEngine} runs workers and a driver in one process.
 *
 * <p>The engine's terms have one meaning each:
 *
 * <ul>
 *   <li>A <em>key</em> is a set of columns on which no two rows agree. The value that routes a row
 *       is a <em>shuffle key</em>, and the columns of a self-join are a <em>join key</em>.
 *   <li>A <em>driver</em> runs one job. It is hosted by a worker, and calls the other workers.
 *   <li>A <em>task</em> is the part of a shuffle that one reducer pulls at once. A <em>wave</em> is
 *       the part of a narrow shuffle that fits the workers' memory at once.
 *   <li>A <em>round</em> is one reducer's search of one region, or of some candidates, on one task.
 *   <li>A <em>run</em> is one attempt to encode a snapshot. The worker that directs it is its
 *       <em>controller</em>. A <em>pass</em> of a run builds one hash range of a column's
 *       dictionary.
 *   <li>The <em>leader</em> is the coordinator that Raft has elected. The engine has none.
 * </ul>
 */
package dev.keymine.engine;
