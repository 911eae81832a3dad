/**
 * Keeps a large negative cover cheap for the driver: it selects the packed agree sets of a region,
 * and has the workers remove redundant ones.
 */
package dev.keymine.engine.cover;
