"""Sends `Greeting::Join` with version 4 of the rank interface, and fails if the agent welcomes it."""

import os
import socket
import struct
import sys

JOIN_VARIANT, OLD_VERSION, CAN_ROLL_BACK_IN_PLACE = 0, 4, 0
identity = [int(os.environ["RESPARE_RANK"]), int(os.environ["RESPARE_GENERATION"])]
greeting = bytes([JOIN_VARIANT, *identity, OLD_VERSION, CAN_ROLL_BACK_IN_PLACE])
connection = socket.socket(socket.AF_UNIX)
connection.connect("\0" + os.environ["RESPARE_SOCKET"])
connection.sendall(struct.pack("<I", len(greeting)) + greeting)
if connection.recv(1):
    sys.exit("WRONG: the agent has accepted the old library")
