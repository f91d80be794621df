/* Usage: dbus-bridge PORT UID
 * Connects each host connection of the virtio port PORT to the system bus, as the user UID.
 */
#include <fcntl.h>
#include <poll.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static char buffer[65536];

static bool copy_bytes(int source, int target) {
  ssize_t length = read(source, buffer, sizeof buffer);
  for (ssize_t offset = 0, count; offset < length; offset += count) {
    if ((count = write(target, buffer + offset, length - offset)) <= 0) return false;
  }
  return length > 0;
}

static void serve_connection(int port) {
  struct sockaddr_un address = {AF_UNIX, "/run/dbus/system_bus_socket"};
  int bus = socket(AF_UNIX, SOCK_STREAM, 0);
  struct pollfd sources[] = {{port, POLLIN, 0}, {bus, POLLIN, 0}};
  bool is_open = connect(bus, (struct sockaddr *)&address, sizeof address) == 0;
  while (is_open && poll(sources, 2, -1) > 0) {
    /* A write to a port without a host connection blocks, so the port has priority. */
    is_open = sources[0].revents ? copy_bytes(port, bus) : copy_bytes(bus, port);
  }
  close(bus);
}

int main(int argument_count, char **arguments) {
  int port = argument_count == 3 ? open(arguments[1], O_RDWR) : -1;
  if (port < 0 || setuid(atoi(arguments[2])) != 0) {
    perror("dbus-bridge");
    return 1;
  }
  while (true) {
    /* A port without a host connection reports POLLHUP at once, so it must be polled. */
    struct pollfd state = {port, POLLIN, 0};
    while (poll(&state, 1, -1) > 0 && (state.revents & POLLHUP)) usleep(100000);
    serve_connection(port);
    while (read(port, buffer, sizeof buffer) > 0) continue;
  }
}
