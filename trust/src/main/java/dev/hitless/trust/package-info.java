/** Certificates, identities and mutual TLS. */
package dev.hitless.trust;
