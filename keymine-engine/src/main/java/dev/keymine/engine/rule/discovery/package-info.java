/**
 * Finds a table's real rules on the driver: a sample proposes and judges them, and the workers
 * count their violations. journal/real-rules.md explains the judgment.
 */
package dev.keymine.engine.rule.discovery;
