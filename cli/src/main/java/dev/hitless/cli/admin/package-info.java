/** The commands about controllers, access and backups. */
package dev.hitless.cli.admin;
