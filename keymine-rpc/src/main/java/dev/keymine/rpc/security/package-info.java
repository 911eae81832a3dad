/**
 * The certificates with which nodes authenticate each other and clients verify coordinators.
 *
 * <p>The CLI generates them, and every node loads them.
 */
package dev.keymine.rpc.security;
