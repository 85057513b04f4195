/* MPI objects that live across cuts. */
#include "common.h"

static void record_sum(MPI_Comm communicator) {
    int value, sum, position[2];
    fill_values(&value, 1);
    MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, communicator);
    MPI_Comm_rank(communicator, &position[0]);
    MPI_Comm_size(communicator, &position[1]);
    RECORD(sum), RECORD(position);
}

static void run_collectives(void) {
    int send[64], receive[64] = {0}, counts[16], offsets[16], byte_offsets[16];
    MPI_Datatype types[16];
    for (int index = 0; index < rank_count; index++) {
        counts[index] = 2, offsets[index] = 3 * index, types[index] = MPI_INT;
        byte_offsets[index] = offsets[index] * sizeof(int);
    }
    FOR_EACH_STEP {
        MPI_Comm world = MPI_COMM_WORLD;
        int root = step % rank_count;
        double real = 1.0 / (3 + rank + digest % 1000);
        fill_values(send, 64);
        MPI_Bcast(send, 2, MPI_INT, root, world), RECORD(send);
        delay_rank();
        MPI_Allreduce(MPI_IN_PLACE, &real, 1, MPI_DOUBLE, MPI_SUM, world), RECORD(real);
        MPI_Reduce(send, receive, 4, MPI_INT, MPI_MAX, root, world), RECORD(receive);
        MPI_Gatherv(send, 2, MPI_INT, receive, counts, offsets, MPI_INT, root, world), RECORD(receive);
        MPI_Scatter(send, 3, MPI_INT, receive, 3, MPI_INT, root, world), RECORD(receive);
        if (rank == root) delay_rank();
        MPI_Allgather(send, 1, MPI_INT, receive, 1, MPI_INT, world), RECORD(receive);
        MPI_Alltoallw(send, counts, byte_offsets, types, receive, counts, byte_offsets, types, world);
        RECORD(receive);
        MPI_Reduce_scatter(send, receive, counts, MPI_INT, MPI_SUM, world), RECORD(receive);
        MPI_Scan(send, receive, 2, MPI_INT, MPI_SUM, world), RECORD(receive);
        MPI_Barrier(world);
    }
}

static void run_communicators(void) {
    MPI_Comm parent, half, inter, merged, subset, temporary, duplicate;
    MPI_Group world_group, odd_group;
    MPI_Request request;
    MPI_Comm_dup(MPI_COMM_WORLD, &parent);
    MPI_Comm_split(parent, rank % 2, -rank, &half);
    int remote_leader = rank_count - 1 - (rank_count - rank) % 2;
    MPI_Intercomm_create(half, 0, parent, remote_leader, 7, &inter);
    MPI_Comm_free(&parent);
    MPI_Intercomm_merge(inter, rank % 2, &merged);
    MPI_Comm_set_name(merged, "merged");
    MPI_Comm_group(MPI_COMM_WORLD, &world_group);
    MPI_Group_range_incl(world_group, 1, (int[][3]){{1, rank_count - 1, 2}}, &odd_group);
    MPI_Comm_create(MPI_COMM_WORLD, odd_group, &subset);
    MPI_Comm_dup(MPI_COMM_SELF, &temporary);
    FOR_EACH_STEP {
        char name[MPI_MAX_OBJECT_NAME] = "";
        int length, comparison, translated;
        MPI_Comm_free(&temporary);
        MPI_Comm_split(merged, (rank + step) % 3 == 0, rank, &temporary);
        MPI_Comm_idup(half, &duplicate, &request);
        delay_rank();
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        record_sum(half), record_sum(inter), record_sum(duplicate);
        delay_rank();
        record_sum(temporary), record_sum(merged), record_sum(MPI_COMM_SELF);
        if (subset != MPI_COMM_NULL) record_sum(subset);
        MPI_Comm_get_name(merged, name, &length), record_bytes(name, length);
        MPI_Comm_compare(half, duplicate, &comparison), RECORD(comparison);
        MPI_Group_translate_ranks(odd_group, 1, (int[]){1}, world_group, &translated), RECORD(translated);
        MPI_Comm_free(&duplicate);
    }
}

static void run_topologies(void) {
    MPI_Comm grid, row, graph, distributed;
    int dimensions[2] = {0, 0}, ends[16], edges[32];
    MPI_Dims_create(rank_count, 2, dimensions);
    MPI_Cart_create(MPI_COMM_WORLD, 2, dimensions, (int[]){0, 0}, 1, &grid);
    MPI_Cart_sub(grid, (int[]){0, 1}, &row);
    for (int index = 0; index < rank_count; index++) {
        ends[index] = 2 * index + 2;
        edges[2 * index] = (index + 1) % rank_count;
        edges[2 * index + 1] = (index + rank_count - 1) % rank_count;
    }
    MPI_Graph_create(MPI_COMM_WORLD, rank_count, ends, edges, 0, &graph);
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &left, (int[]){5}, 1, &right, (int[]){5},
                                   MPI_INFO_NULL, 0, &distributed);
    FOR_EACH_STEP {
        int send[4], receive[4] = {0}, neighbors[4], shape[6];
        fill_values(send, 4);
        delay_rank();
        MPI_Neighbor_alltoall(send, 1, MPI_INT, receive, 1, MPI_INT, grid), RECORD(receive);
        MPI_Neighbor_allgather(send, 1, MPI_INT, receive, 1, MPI_INT, graph), RECORD(receive);
        MPI_Neighbor_allgather(send, 2, MPI_INT, receive, 2, MPI_INT, distributed), RECORD(receive);
        MPI_Cart_shift(grid, 0, 1, &neighbors[0], &neighbors[1]);
        MPI_Cart_shift(row, 0, 1, &neighbors[2], &neighbors[3]), RECORD(neighbors);
        MPI_Cart_get(grid, 2, shape, shape + 2, shape + 4), RECORD(shape);
        MPI_Dist_graph_neighbors(distributed, 1, neighbors, neighbors + 1, 1, neighbors + 2, neighbors + 3);
        RECORD(neighbors);
        record_sum(row);
    }
}

static void run_datatypes(void) {
    MPI_Datatype vector, types[4], temporary, contents;
    MPI_Type_vector(3, 2, 5, MPI_INT, &vector);
    MPI_Type_create_resized(vector, 0, 16 * sizeof(int), &types[0]);
    MPI_Type_create_struct(2, (int[]){1, 3}, (MPI_Aint[]){4, 80}, (MPI_Datatype[]){vector, MPI_INT}, &types[1]);
    MPI_Type_free(&vector);
    MPI_Type_create_subarray(2, (int[]){6, 6}, (int[]){2, 3}, (int[]){1, 2}, MPI_ORDER_C, MPI_INT, &types[2]);
    MPI_Type_indexed(2, (int[]){2, 1}, (int[]){7, 1}, MPI_INT, &types[3]);
    for (int index = 0; index < 4; index++) MPI_Type_commit(&types[index]);
    MPI_Type_set_name(types[2], "block");
    FOR_EACH_STEP {
        int send[128], receive[128] = {0}, size, position = 0, envelope[4], length, count;
        char packed[1024], name[MPI_MAX_OBJECT_NAME];
        MPI_Request request;
        MPI_Status status;
        MPI_Aint addresses[2];
        fill_values(send, 128);
        MPI_Type_contiguous(2, types[step % 4], &temporary);
        MPI_Type_commit(&temporary);
        MPI_Irecv(receive, 1, temporary, left, 0, MPI_COMM_WORLD, &request);
        MPI_Type_free(&temporary);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Pack(send, 2, types[step % 4], packed, sizeof packed, &position, MPI_COMM_WORLD);
        MPI_Send(packed, position, MPI_PACKED, right, 0, MPI_COMM_WORLD);
        MPI_Wait(&request, &status), RECORD(receive), record_status(&status, types[step % 4]);
        MPI_Type_size(types[1], &size), RECORD(size);
        MPI_Type_get_name(types[2], name, &length), record_bytes(name, length);
        MPI_Type_get_envelope(types[0], envelope, envelope + 1, envelope + 2, envelope + 3), RECORD(envelope);
        MPI_Type_get_contents(types[0], 0, 2, 1, &count, addresses, &contents), RECORD(addresses);
        MPI_Type_size(contents, &size), RECORD(size);
        MPI_Type_free(&contents);
    }
}

static MPI_Datatype pair_type;

static void compose_affine_maps(void *input, void *output, int *count, MPI_Datatype *datatype) {
    CHECK(*datatype == pair_type);
    unsigned *first = input, *second = output;
    for (int index = 0; index < 2 * *count; index += 2) {
        second[index + 1] += second[index] * first[index + 1];
        second[index] *= first[index];
    }
}

static void combine_bits(void *input, void *output, int *count, MPI_Datatype *datatype) {
    int size;
    MPI_Type_size(*datatype, &size);
    CHECK(*datatype == MPI_INT && size == sizeof(int));
    for (int index = 0; index < *count; index++) ((int *)output)[index] ^= ((int *)input)[index];
}

static void run_user_operations(void) {
    MPI_Op composition, temporary;
    MPI_Type_contiguous(2, MPI_UNSIGNED, &pair_type);
    MPI_Type_commit(&pair_type);
    MPI_Op_create(compose_affine_maps, 0, &composition);
    FOR_EACH_STEP {
        int send[8], receive[8];
        MPI_Request request;
        fill_values(send, 8);
        MPI_Op_create(combine_bits, 1, &temporary);
        MPI_Iallreduce(send, receive, 8, MPI_INT, temporary, MPI_COMM_WORLD, &request);
        delay_rank();
        MPI_Wait(&request, MPI_STATUS_IGNORE), RECORD(receive);
        MPI_Allreduce(send, receive, 4, pair_type, composition, MPI_COMM_WORLD), RECORD(receive);
        MPI_Reduce_local(send, receive, 8, MPI_INT, temporary), RECORD(receive);
        MPI_Op_free(&temporary);
    }
}

static int copy_attribute(MPI_Comm communicator, int keyval, void *state, void *input, void *output, int *flag) {
    *(intptr_t *)output = (intptr_t)input + ++*(int *)state;
    return *flag = 1, MPI_SUCCESS;
}

static int delete_attribute(MPI_Comm communicator, int keyval, void *value, void *state) {
    int size;
    MPI_Comm_size(communicator, &size);
    return RECORD(value), RECORD(size), MPI_SUCCESS;
}

static int print_at_finalize(MPI_Comm communicator, int keyval, void *value, void *state) {
    return printf("rank %d finalizes with %ld\n", rank, (intptr_t)value), MPI_SUCCESS;
}

static void run_keyvals(void) {
    static int copy_count;
    int keyval, duplicating_keyval, type_keyval, final_keyval, flag, *tag_limit;
    MPI_Comm communicator, duplicate;
    MPI_Comm_create_keyval(copy_attribute, delete_attribute, &keyval, &copy_count);
    MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, &duplicating_keyval, NULL);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, print_at_finalize, &final_keyval, NULL);
    MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, MPI_TYPE_NULL_DELETE_FN, &type_keyval, NULL);
    MPI_Comm_set_attr(MPI_COMM_SELF, final_keyval, (void *)77);
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Comm_set_attr(communicator, keyval, (void *)5);
    MPI_Comm_set_attr(communicator, duplicating_keyval, (void *)6);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &tag_limit, &flag);
    FOR_EACH_STEP {
        void *value;
        MPI_Type_set_attr(MPI_INT, type_keyval, (void *)(intptr_t)step);
        MPI_Comm_dup(communicator, &duplicate);
        delay_rank();
        MPI_Comm_free(&communicator);
        communicator = duplicate;
        MPI_Comm_get_attr(communicator, keyval, &value, &flag), RECORD(value), RECORD(flag);
        MPI_Comm_get_attr(communicator, duplicating_keyval, &value, &flag), RECORD(value), RECORD(flag);
        MPI_Type_get_attr(MPI_INT, type_keyval, &value, &flag), RECORD(value), RECORD(flag);
        CHECK(*tag_limit >= 32767);
    }
}

static void run_info(void) {
    MPI_Info info, duplicate;
    MPI_Info_create(&info);
    FOR_EACH_STEP {
        char key[MPI_MAX_INFO_KEY + 1], value[32];
        int key_count, flag;
        sprintf(key, "key%d", step % 7), sprintf(value, "%lx", digest);
        MPI_Info_set(info, key, value);
        if (step % 5 == 4) MPI_Info_delete(info, key);
        MPI_Info_dup(info, &duplicate);
        delay_rank();
        record_sum(MPI_COMM_WORLD);
        MPI_Info_get_nkeys(duplicate, &key_count);
        for (int index = 0; index < key_count; index++) {
            MPI_Info_get_nthkey(duplicate, index, key), record_bytes(key, strlen(key));
            MPI_Info_get(info, key, sizeof value - 1, value, &flag), record_bytes(value, strlen(value));
        }
        MPI_Info_free(&duplicate);
    }
}

static MPI_Comm handled_communicator;

static void handle_error(MPI_Comm *communicator, int *code, ...) {
    int class;
    CHECK(*communicator == handled_communicator);
    MPI_Error_class(*code, &class), RECORD(class);
}

static void run_error_handlers(void) {
    MPI_Errhandler handler;
    MPI_Comm returning;
    int user_class, user_code, class, length;
    MPI_Comm_dup(MPI_COMM_WORLD, &returning);
    MPI_Comm_set_errhandler(returning, MPI_ERRORS_RETURN);
    MPI_Comm_dup(MPI_COMM_WORLD, &handled_communicator);
    MPI_Comm_create_errhandler(handle_error, &handler);
    MPI_Comm_set_errhandler(handled_communicator, handler);
    MPI_Errhandler_free(&handler);
    MPI_Add_error_class(&user_class);
    MPI_Add_error_code(user_class, &user_code);
    MPI_Add_error_string(user_code, "the model diverged");
    FOR_EACH_STEP {
        char text[MPI_MAX_ERROR_STRING];
        delay_rank();
        record_sum(returning);
        MPI_Error_class(MPI_Send(&step, 1, MPI_INT, right, -5, returning), &class);
        CHECK(class == MPI_ERR_TAG);
        MPI_Send(&step, 1, MPI_INT, rank_count + 3, 0, handled_communicator);
        MPI_Comm_call_errhandler(handled_communicator, MPI_ERR_OTHER);
        MPI_Comm_get_errhandler(returning, &handler);
        CHECK(handler == MPI_ERRORS_RETURN);
        MPI_Errhandler_free(&handler);
        MPI_Error_string(user_code, text, &length), record_bytes(text, length);
        MPI_Error_class(user_code, &class);
        CHECK(class == user_class);
    }
}

static void run_unsupported(void) {
    char port[MPI_MAX_PORT_NAME];
    MPI_Open_port(MPI_INFO_NULL, port);
}

MAIN(VARIANT(collectives), VARIANT(communicators), VARIANT(topologies), VARIANT(datatypes),
     VARIANT(user_operations), VARIANT(keyvals), VARIANT(info), VARIANT(error_handlers),
     VARIANT(unsupported))
