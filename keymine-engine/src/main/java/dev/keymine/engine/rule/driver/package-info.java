/** The driver's jobs that check given keys and dependencies, and report their violations. */
package dev.keymine.engine.rule.driver;
