/** A network as its operator writes it, and the reading of that from YAML. */
package dev.hitless.network.source;
