/** Works out the routes that all tenants share, and brings the switches to them in a safe order. */
package dev.hitless.controller.core.underlay;
