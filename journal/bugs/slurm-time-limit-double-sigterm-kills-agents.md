# A time limit killed all agents

## Found by

Tester of Slurm and real programs.

## Symptom

At a time limit every agent exited at once, and the restart that the program writes on SIGTERM was lost.

## Cause

slurmd sends SIGTERM twice, and an agent took the second for an order to exit.

## Fix

An agent takes every further SIGTERM for the same request.

## Cost

A second SIGTERM no longer ends an agent; SIGKILL does.

## Test

The case `slurm-time-limit-double-sigterm-kills-agents`.
