/** The requests that count and locate the violations of a rule. */
package dev.keymine.engine.rule.protocol;
