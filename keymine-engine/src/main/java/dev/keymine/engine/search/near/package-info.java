/**
 * Decides nearly true rules before the pivots, so that plans can omit them. It runs on the driver.
 */
package dev.keymine.engine.search.near;
