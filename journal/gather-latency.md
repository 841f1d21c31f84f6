# The latency of a gather on a busy machine

Near saturation, three gathers in four waited last for a host that was itself leading, and whose socket held the request behind its own replies.
So the kernel now steers the DSCP of query payload to a second socket.
