/**
 * The program beside each switch, which turns the controllers' orders into flow entries. Its
 * decisions are in {@code core}, which keeps what the switch holds in {@code tables} and encodes it
 * by {@code pipeline}. {@code process} runs a core, and connects it to the controllers ({@code
 * link}), the switch ({@code device}) and its files ({@code disk}).
 */
package dev.hitless.agent;
