/**
 * Gathers for Java: one call sends a request to many shards, and collects their replies before a
 * deadline. Start with {@link coflow.Client}.
 *
 * <p>Every buffer that this package returns belongs to the Java heap, and every object stays safe
 * to use after its client is closed. Shard ids and coflow ids are unsigned 64-bit numbers.
 */
package coflow;
