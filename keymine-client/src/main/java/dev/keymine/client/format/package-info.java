/**
 * The output formats of checks, approximate results and listings of violations. The command line
 * and the HTTP API share them.
 */
package dev.keymine.client.format;
