/**
 * Authorization: permissions, path grants, tokens and the limits of each user.
 *
 * <p>Runs on coordinators.
 */
package dev.keymine.server.auth;
