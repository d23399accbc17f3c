/** What a policy means, written from the formats alone. */
package dev.hitless.checker.model;
