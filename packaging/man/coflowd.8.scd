COFLOWD(8)

# NAME

coflowd - transport daemon for deadline coflows

# SYNOPSIS

*coflowd* *--cluster* _file_ *--host* _name_ [_options_]

*coflowd* *--join* _host_:_port_ [_options_]

# DESCRIPTION

Each host of a cluster runs one *coflowd*. Jobs reach it through a Unix socket.
The daemons exchange authenticated UDP datagrams, negotiate a priority for each
coflow, and keep received flows on disk until the job releases them.

A daemon that cannot know its own state refuses stored coflows, and names the
remedy: *coflow init* or *coflow recover*. See _operations.md_ in the manual.

# OPTIONS

*--cluster* _file_
	The TOML file that lists the hosts, the link rates and the key file.

*--host* _name_
	This host's name or id in the cluster file.

*--data-directory* _directory_, *--socket* _path_
	Override the cluster file's *data_directory* and *socket_path*.

*--join* _host_:_port_
	Join through this running node, without a cluster file, to run only gathers.
	Separate several with commas. See _directory.md_ in the manual.

*--key-file* _file_, *--rack* _label_, *--zone* _label_, *--link-mbps* _rate_
	With *--join*: the key, by default _/etc/coflow/cluster.key_, and this
	host's labels and link rate.

*--bind-address* _ip_[:_port_], *--address* _host_:_port_, *--metrics-address* _host_:_port_
	With *--join*: the address to bind, the one to publish, and that of the
	metrics.

*--drain-timeout-ms* _milliseconds_
	How long a stop waits for running calls and gathers. The default is 10000.

*--log-level* *info*|*warning*|*error*
	The least severe level that is logged.

*--stamp-log* _file_
	For fault tests: log the switch queue of each coflow's payload to _file_.

*--help*, *--version*
	Print the usage or the version, and exit.

# SIGNALS

*SIGHUP* reloads hosts, addresses and keys. *SIGTERM* and *SIGINT* finish the
running calls and gathers, sync the log and exit.

# EXIT STATUS

0 after a clean stop, 1 after an error and 2 for bad arguments.

# FILES

_/etc/coflow/cluster.toml_
	The cluster file of *coflowd.service*. The unit does not start without it,
	and passes the short host name as *--host*.

_/var/lib/coflow_
	The default data directory.

_/var/lib/coflow/directory\_id_
	Delete it after a restore at block level, before the daemon starts.

_/run/coflow/coflowd.sock_
	The default client socket.

# SEE ALSO

*coflow*(1), _/usr/share/doc/coflow/docs/configuration.md_
