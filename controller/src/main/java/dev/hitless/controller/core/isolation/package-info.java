/** Takes dark switches, and those that an operator names, out of the way of commits, and back. */
package dev.hitless.controller.core.isolation;
