/** Rollout, ownership and reconciliation; the API and the web page. */
package dev.hitless.controller;
