/** The built-in OpenFlow switch. */
package dev.hitless.softswitch;
