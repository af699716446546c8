/**
 * The MySQL client/server protocol. Netty frames the packets, and one virtual thread per connection
 * runs the conversation as sequential code.
 */
@NullMarked
package io.yardmaster.server.mysql;

import org.jspecify.annotations.NullMarked;
