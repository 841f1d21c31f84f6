COFLOW-GRPC(8)

# NAME

coflow-grpc - bridge between gRPC and coflow's gathers

# SYNOPSIS

*coflow-grpc* *--service* _name_ *--backend* _target_ *--concurrency* _count_ [_options_]

*coflow-grpc* *--listen* _path_ [_options_]

# DESCRIPTION

At a shard, the bridge serves a coflow service by calling the unary methods of an
unchanged gRPC server. It passes on each call's method, metadata, deadline and
cancellation, and returns the response or the status. The service is registered
only while the server accepts connections.

At an aggregator, the bridge offers the streaming method
*coflow.v1.Aggregator/Gather* on a Unix socket. Only the user who runs the bridge
can connect, and the gathers run as that user. One process can have both roles.

# OPTIONS

*--service* _name_
	The name by which aggregators call this shard; at most 64 bytes.

*--backend* _target_
	The gRPC server, as _host_:_port_ or unix:_path_. The connection has no TLS.

*--concurrency* _count_
	How many calls the server runs at once. Further calls wait in the node,
	which orders them by their deadlines.

*--shard-ids* _ids_, *--service-version* _version_, *--weight* _weight_
	The server's shards, such as 0-3,7, their version, and the weight by which
	gathers choose that version.

*--updates* _path_
	Apply each line of this file or named pipe, such as
	"shard\_ids=4-7 version=v2 weight=5".

*--no-cancel*
	Never cancel a call, and give each a deadline of 60 s. Use it if the server's
	handlers ignore cancellation, so that the node knows which workers are busy.

*--method* _/package.Service/Method_
	Allow only this method. It may be repeated.

*--allow-uid* _uid_, *--allow-all-users*
	Let other users call the service. By default, only its owner and root may.

*--listen* _path_
	Offer *Gather* on this Unix socket.

*--socket* _path_
	The daemon's socket. The default is $COFLOW_SOCKET, or else
	_/run/coflow/coflowd.sock_.

*--cluster* _file_ *--host* _name_
	Run the host's node inside the bridge, in place of *coflowd*(8). The node
	runs only gathers. It offers *--socket*, if that is given, to other programs.

*--config* _file_
	Read options from a TOML file, whose keys are their names without the dashes
	at the start.

# SIGNALS

SIGTERM and SIGINT stop the bridge once its running calls are answered.

# EXIT STATUS

0 after a stop, 1 after an error and 2 for bad options.

# FILES

_/usr/share/coflow/coflow\_gather.proto_
	The definition of *Gather*.

_/etc/coflow/grpc/NAME.toml_
	The options of the systemd unit *coflow-grpc@*_NAME_, which runs as user _NAME_.

# SEE ALSO

*coflow*(1), *coflowd*(8), _/usr/share/doc/coflow-grpc/grpc.md_
