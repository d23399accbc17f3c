/** What the test rig adds to the hitless command. */
package dev.hitless.rig;
