/** A controller's decisions, put together. Nothing here or below it does any I/O. */
package dev.hitless.controller.core;
