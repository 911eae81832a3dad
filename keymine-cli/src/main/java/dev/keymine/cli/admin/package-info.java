/**
 * The commands that manage users and workers through the HTTP API.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.admin;
