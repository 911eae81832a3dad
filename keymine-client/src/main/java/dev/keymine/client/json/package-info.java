/**
 * The JSON form of the API records, which the client and the server share.
 *
 * <p>Runs in the CLI and on coordinators.
 */
package dev.keymine.client.json;
