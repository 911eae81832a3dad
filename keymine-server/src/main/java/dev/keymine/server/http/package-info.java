/**
 * The routes of the HTTP API, the metrics and the files of the web page.
 *
 * <p>Runs on coordinators.
 */
package dev.keymine.server.http;
