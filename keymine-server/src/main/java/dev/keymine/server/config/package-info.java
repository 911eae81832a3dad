/**
 * The settings of the two kinds of node.
 *
 * <p>The CLI builds them from its options in the process of the node.
 */
package dev.keymine.server.config;
